/**
 * The validation rules of a round, written once for every role. A violation throws {@link
 * org.nareva.protocol.RefusedException}. Nothing here reads a clock or opens a socket.
 */
@NullMarked
package org.nareva.documents;

import org.jspecify.annotations.NullMarked;
