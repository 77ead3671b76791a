/** The files of saved versions: derivation, storage and repair. */
@NullMarked
package org.nareva.aggregator.versions;

import org.jspecify.annotations.NullMarked;
