/** Binding and authorization of the gRPC methods. */
@NullMarked
package org.nareva.aggregator.rpc;

import org.jspecify.annotations.NullMarked;
