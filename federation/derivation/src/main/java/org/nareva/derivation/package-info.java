/** Derives a version from an unmasked total, for the national tier and the auditor. */
@NullMarked
package org.nareva.derivation;

import org.jspecify.annotations.NullMarked;
