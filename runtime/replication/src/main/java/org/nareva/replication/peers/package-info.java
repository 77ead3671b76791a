/** Calls between the replicas of a group, as frames over mutual TLS. */
@NullMarked
package org.nareva.replication.peers;

import org.jspecify.annotations.NullMarked;
