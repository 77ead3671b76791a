/** This node's membership of its Raft group: the applied state, commits and the roster. */
@NullMarked
package org.nareva.aggregator.group;

import org.jspecify.annotations.NullMarked;
