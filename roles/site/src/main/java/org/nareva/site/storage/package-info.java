/** The site's disk and its health. */
@NullMarked
package org.nareva.site.storage;

import org.jspecify.annotations.NullMarked;
