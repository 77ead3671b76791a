/**
 * The server step of the patient unit under mechanisms 3 to 5. No round uses it: it only replays
 * and audits stored versions, so its results must never change.
 */
@NullMarked
package org.nareva.model.nesterov;

import org.jspecify.annotations.NullMarked;
