/** The HTTP read API. */
@NullMarked
package org.nareva.aggregator.http;

import org.jspecify.annotations.NullMarked;
