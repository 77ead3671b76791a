/** Records what clients, the network and the disks show during a run. */
@NullMarked
package org.nareva.bench.history;

import org.jspecify.annotations.NullMarked;
