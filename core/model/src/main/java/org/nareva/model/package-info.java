/** The model file, the trainer interface and the averaging server step. */
@NullMarked
package org.nareva.model;

import org.jspecify.annotations.NullMarked;
