/** Commands that add, list, plan and stop tasks. */
@NullMarked
package org.nareva.cli.task;

import org.jspecify.annotations.NullMarked;
