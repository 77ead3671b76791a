/** What the kinds of one-round task share: their terms, their total and their result. */
@NullMarked
package org.nareva.model.analysis;

import org.jspecify.annotations.NullMarked;
