/** The hospital's node: trains on local records and sends at most one masked release a round. */
@NullMarked
package org.nareva.site;

import org.jspecify.annotations.NullMarked;
