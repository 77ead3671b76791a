/** A host: runs the processes, links and disks that the runner assigns to one machine. */
@NullMarked
package org.nareva.bench.host;

import org.jspecify.annotations.NullMarked;
