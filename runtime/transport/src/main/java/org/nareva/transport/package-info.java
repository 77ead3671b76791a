/** gRPC over mutual TLS 1.3, with every peer authenticated by the roster. */
@NullMarked
package org.nareva.transport;

import org.jspecify.annotations.NullMarked;
