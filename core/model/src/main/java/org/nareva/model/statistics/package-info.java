/** The statistics of {@code nareva query}. docs/reference/queries.md has the privacy argument. */
@NullMarked
package org.nareva.model.statistics;

import org.jspecify.annotations.NullMarked;
