/** The runner: drives one workload from provisioning to the report. */
@NullMarked
package org.nareva.bench.run;

import org.jspecify.annotations.NullMarked;
