/** The readmission model, its record sources, the server step and the safetensors format. */
@NullMarked
package org.nareva.model;

import org.jspecify.annotations.NullMarked;
