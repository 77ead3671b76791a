/**
 * Clipping, rounding, noise and zCDP accounting, as defined in docs/design/privacy.md. No I/O,
 * threads or clock. Every result is the same on every JVM.
 */
@NullMarked
package org.nareva.privacy;

import org.jspecify.annotations.NullMarked;
