/** The HTTP read API and the dashboard. */
@NullMarked
package org.nareva.aggregator.http;

import org.jspecify.annotations.NullMarked;
