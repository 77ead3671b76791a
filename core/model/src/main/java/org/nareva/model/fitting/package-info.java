/** Local, non-private fitting of a logistic model. */
@NullMarked
package org.nareva.model.fitting;

import org.jspecify.annotations.NullMarked;
