/** Uploads, their validation and sum, and downloads. */
@NullMarked
package org.nareva.aggregator.transfers;

import org.jspecify.annotations.NullMarked;
