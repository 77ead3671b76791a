/** The regions' copies of served records and of the files from which versions are replayed. */
@NullMarked
package org.nareva.aggregator.copies;

import org.jspecify.annotations.NullMarked;
