/** The key holder role: it returns one share of one key sum in each round, and stores no secret. */
@NullMarked
package org.nareva.keyholder;

import org.jspecify.annotations.NullMarked;
