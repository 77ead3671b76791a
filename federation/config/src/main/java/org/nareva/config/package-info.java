/** The signed roster, a node's configuration and keys, and the provisioning of a federation. */
@NullMarked
package org.nareva.config;

import org.jspecify.annotations.NullMarked;
