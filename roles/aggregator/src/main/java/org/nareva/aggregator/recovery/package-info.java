/** The regions' copies of each record, and the national recovery from them. */
@NullMarked
package org.nareva.aggregator.recovery;

import org.jspecify.annotations.NullMarked;
