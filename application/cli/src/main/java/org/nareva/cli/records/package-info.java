/** The import of a site's records. */
@NullMarked
package org.nareva.cli.records;

import org.jspecify.annotations.NullMarked;
