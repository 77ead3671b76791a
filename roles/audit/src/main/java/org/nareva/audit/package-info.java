/** Verifies a published history from the signed roster, the root's public key and the read API. */
@NullMarked
package org.nareva.audit;

import org.jspecify.annotations.NullMarked;
