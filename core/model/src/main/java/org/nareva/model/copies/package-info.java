/** The compressed copies of a model that sites download. */
@NullMarked
package org.nareva.model.copies;

import org.jspecify.annotations.NullMarked;
