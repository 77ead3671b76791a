/** Atomic, fsynced files, content identifiers and the data directory lock. */
@NullMarked
package org.nareva.storage;

import org.jspecify.annotations.NullMarked;
