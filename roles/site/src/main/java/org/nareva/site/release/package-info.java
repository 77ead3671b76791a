/** Builds, masks and stores a release. */
@NullMarked
package org.nareva.site.release;

import org.jspecify.annotations.NullMarked;
