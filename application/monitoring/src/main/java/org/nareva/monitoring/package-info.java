/** Logs and metrics, which listen to the events of a node. */
@NullMarked
package org.nareva.monitoring;

import org.jspecify.annotations.NullMarked;
