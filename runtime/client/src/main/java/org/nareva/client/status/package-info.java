/** What {@code status} and the dashboard show, as pure functions of the servers' replies. */
@NullMarked
package org.nareva.client.status;

import org.jspecify.annotations.NullMarked;
