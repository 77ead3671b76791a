/** Who may use the read API, and how replicas agree on that. */
@NullMarked
package org.nareva.aggregator.readers;

import org.jspecify.annotations.NullMarked;
