/** Provisioning, network routes and processes of the federation under test. */
@NullMarked
package org.nareva.bench.cluster;

import org.jspecify.annotations.NullMarked;
