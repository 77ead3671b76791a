/** The content-addressed store beside the log, and its copies on other replicas. */
@NullMarked
package org.nareva.replication.payloads;

import org.jspecify.annotations.NullMarked;
