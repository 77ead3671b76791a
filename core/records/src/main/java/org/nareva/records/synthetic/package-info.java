/** Generated records for trials and benchmarks. */
@NullMarked
package org.nareva.records.synthetic;

import org.jspecify.annotations.NullMarked;
