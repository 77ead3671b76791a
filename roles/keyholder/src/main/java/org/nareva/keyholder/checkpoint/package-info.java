/** The public facts that a key holder stores durably, for national groups that lose their disks. */
@NullMarked
package org.nareva.keyholder.checkpoint;

import org.jspecify.annotations.NullMarked;
