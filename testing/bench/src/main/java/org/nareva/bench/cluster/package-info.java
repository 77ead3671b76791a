/** The runner's side of the federation under test: placement, provisioning and hosts. */
@NullMarked
package org.nareva.bench.cluster;

import org.jspecify.annotations.NullMarked;
