//! The signed graph, the authorization rule and the text of a Tideline dossier.
