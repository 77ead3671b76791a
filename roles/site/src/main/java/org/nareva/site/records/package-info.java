/** The records that a site's trainer reads. */
@NullMarked
package org.nareva.site.records;

import org.jspecify.annotations.NullMarked;
