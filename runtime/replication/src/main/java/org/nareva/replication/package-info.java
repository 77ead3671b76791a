/** A Raft group with a start-up fence and a replicated, content-addressed payload store. */
@NullMarked
package org.nareva.replication;

import org.jspecify.annotations.NullMarked;
