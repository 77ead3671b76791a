/** A hospital's records: their schema, their sources and their features. */
@NullMarked
package org.nareva.records;

import org.jspecify.annotations.NullMarked;
