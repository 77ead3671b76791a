/** The national side of the checkpoint at the key holders: epochs, certificates and reads. */
@NullMarked
package org.nareva.aggregator.checkpoint;

import org.jspecify.annotations.NullMarked;
