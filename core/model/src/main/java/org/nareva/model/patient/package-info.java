/** Training of the built-in model under the patient unit. */
@NullMarked
package org.nareva.model.patient;

import org.jspecify.annotations.NullMarked;
