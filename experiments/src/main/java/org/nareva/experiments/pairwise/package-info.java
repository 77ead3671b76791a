/**
 * Pairwise masking with Shamir dropout recovery (Bonawitz et al. 2017), optionally on a sparse
 * graph (Bell et al. 2020). It is the alternative that docs/comparison.md measures, and no part of
 * the product: it has one server, no ledger and no durable state.
 */
@NullMarked
package org.nareva.experiments.pairwise;

import org.jspecify.annotations.NullMarked;
