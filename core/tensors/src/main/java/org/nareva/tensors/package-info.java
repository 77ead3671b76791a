/** Float tensors, the safetensors format and integer codes. */
@NullMarked
package org.nareva.tensors;

import org.jspecify.annotations.NullMarked;
