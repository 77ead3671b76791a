/**
 * Ring-LWE masking, Shamir sharing, bit packing and fingerprints, as defined in
 * docs/design/masking.md. No I/O, threads or clock. A residue is an {@code int} in {@code [0, q)}.
 */
@NullMarked
package org.nareva.masking;

import org.jspecify.annotations.NullMarked;
