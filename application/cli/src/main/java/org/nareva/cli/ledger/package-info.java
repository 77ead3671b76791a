/** Commands that report a site's privacy spend. */
@NullMarked
package org.nareva.cli.ledger;

import org.jspecify.annotations.NullMarked;
