/** Derives hospital stays and their labels from OMOP and FHIR, by one definition. */
@NullMarked
package org.nareva.records.recipes;

import org.jspecify.annotations.NullMarked;
