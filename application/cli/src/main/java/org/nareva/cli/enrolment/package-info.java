/** Commands that create keys and rosters. */
@NullMarked
package org.nareva.cli.enrolment;

import org.jspecify.annotations.NullMarked;
