/** Apache Ratis with the start-up fence, failure detection and repair of its files. */
@NullMarked
package org.nareva.replication.consensus;

import org.jspecify.annotations.NullMarked;
