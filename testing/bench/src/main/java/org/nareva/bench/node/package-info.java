/** Child processes: the real roles, wrapped in observers and dropout decorators. */
@NullMarked
package org.nareva.bench.node;

import org.jspecify.annotations.NullMarked;
